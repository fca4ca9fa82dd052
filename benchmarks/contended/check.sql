-- Prints "t" if the totals of both applications agree with their rows.
SELECT (SELECT coalesce(sum(amount), 0) FROM purchase) = (SELECT coalesce(sum(amount), 0) FROM category_sales)
   AND (SELECT coalesce(sum(amount), 0) FROM purchase) = (SELECT coalesce(sum(points), 0) FROM loyalty)
   AND (SELECT count(*) FROM purchase) = (SELECT sum(1000000000 - stock) FROM product)
   AND (SELECT coalesce(sum(units), 0) FROM usage_total) = (SELECT -sum(credit) FROM tenant)
   AND (SELECT count(*) FROM credit_history) = (SELECT count(DISTINCT (tenant_id, credit)) FROM credit_history);
