package dev.quorate.sql.codec;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;

/** Boundary values of one type in ascending order, in text format. Some neighbors are equal. */
record SampleValues(DataType type, List<String> texts) {
  static List<SampleValues> listAll() {
    return List.of(
        create(Types.BOOL, "f;t"),
        create(
            Types.INT8,
            "-9223372036854775808;-65537;-257;-256;-129;-128;-2;-1;0;1;127;128;255;256;65536;9223372036854775807"),
        create(Types.FLOAT8, "-inf;-1e300;-1;-1e-300;-0;0;1e-300;1;1.5;inf;nan"),
        create(
            Types.NUMERIC,
            "-inf;-1e30;-100;-12.5;-12.05;-12;-1;-0.001;0;0.00;0.001;0.1;1;1.0;1.000000000000000000001;12;12.05;12.5;100;1e30;inf;nan"),
        create(Types.TEXT, ";\u0001;A;a;a ;ab;é;ｚ;😀;" + "😀".repeat(100)),
        create(Types.BPCHAR, "; ;a;a  ;a\u0001;a b;b"),
        create(Types.BYTEA, "\\x;\\x00;\\x0000;\\x0001;\\x00ff;\\x01;\\xff;\\xff00;\\xffff"),
        create(
            Types.TIMESTAMP, "-infinity;4000-01-01 BC;1999-12-31;2000-01-01;2024-01-01;infinity"),
        create(
            Types.INTERVAL,
            "-1 year;-1 day;-1 us;0;1 day -1 us;1 day;24 hours;30 days;1 month;178000000 years"),
        create(
            Types.UUID,
            "0".repeat(32)
                + ";"
                + "0".repeat(16)
                + "f".repeat(16)
                + ";"
                + "7".repeat(32)
                + ";"
                + "f".repeat(32)),
        create(
            Types.JSONB,
            "[];null;\"\";\"a\";-1.5;-1;1;1.0;false;true;[null];[2];[[]];[1,1];{};{\"a\":2};{\"aa\":1};{\"b\":1};{\"a\":1,\"b\":1}"),
        create(
            DataType.createEnum(
                1,
                2,
                "size",
                List.of(
                    new EnumLabel(5, 1, "small"),
                    new EnumLabel(4, 2, "large"),
                    new EnumLabel(6, 1.5, "medium"))),
            "small;medium;large"),
        create(
            Types.INT4.getArrayType(),
            "{};{-1};[0:0]={1};{1};{1,2};{{1,2}};{{1},{2}};{1,NULL};{2};{NULL}"),
        create(Types.TEXT.getArrayType(), "{};{\"\"};{a};{a,\"\"};{ab}"));
  }

  private static SampleValues create(DataType type, String texts) {
    return new SampleValues(type, List.of(texts.split(";")));
  }

  List<Object> parseValues() {
    return texts.stream().map(text -> type.parseText(text, TypeContext.DEFAULT)).toList();
  }
}
