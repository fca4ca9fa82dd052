"""Runs Django's own migrations, schema changes, ORM queries and introspection."""

import datetime
import decimal
import io
import os
import uuid

import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
    TIME_ZONE="Europe/Paris",
)
django.setup()

from django.contrib.auth.models import Permission
from django.contrib.postgres.aggregates import ArrayAgg, StringAgg
from django.contrib.postgres.fields import ArrayField
from django.core.management import call_command
from django.db import IntegrityError, connection, migrations, models, transaction
from django.db.migrations.state import ProjectState
from django.db.models import Count, Exists, F, OuterRef, Q, Subquery, Sum, Window
from django.db.models.functions import Lower, Rank, TruncMonth


def apply_migration(state, *operations):
    migration = migrations.Migration("change", "shop")
    migration.operations = list(operations)
    with connection.schema_editor() as editor:
        return migration.apply(state, editor)


def print_error_class(action):
    try:
        with transaction.atomic():
            action()
    except IntegrityError as error:
        print(error.__cause__.pgcode)


call_command("migrate", verbosity=0)
print(Permission.objects.count())

state = apply_migration(
    ProjectState(),
    migrations.CreateModel("Customer", [
        ("id", models.AutoField(primary_key=True)),
        ("email", models.EmailField(unique=True)),
        ("token", models.UUIDField(default=uuid.UUID(int=7))),
        ("address", models.GenericIPAddressField(null=True)),
        ("profile", models.JSONField(default=dict)),
        ("tags", ArrayField(models.CharField(max_length=10), default=list)),
    ]),
    migrations.CreateModel("Order", [
        ("id", models.BigAutoField(primary_key=True)),
        ("customer", models.ForeignKey("shop.Customer", models.CASCADE)),
        ("position", models.PositiveIntegerField()),
        ("total", models.DecimalField(max_digits=9, decimal_places=2)),
        ("placed", models.DateTimeField(db_index=True)),
        ("delay", models.DurationField(null=True)),
    ]),
)
Customer, Order = (state.apps.get_model("shop", name) for name in ("Customer", "Order"))
customers = Customer.objects.bulk_create(
    Customer(email=f"User{n}@example.com", address=f"10.0.{n}.1" if n % 2 else f"2001:db8::{n}",
             profile={"level": n, "roles": ["a", "b"][:n]}, tags=["x", f"t{n}"])
    for n in range(4))
start = datetime.datetime(2024, 1, 31, 23, 30, tzinfo=datetime.timezone.utc)
Order.objects.bulk_create(
    Order(customer=customers[n % 3], position=n, total=decimal.Decimal(n) / 4,
          placed=start + datetime.timedelta(days=9 * n), delay=datetime.timedelta(hours=n))
    for n in range(9))

state = apply_migration(
    state,
    migrations.AlterField("Customer", "id", models.BigAutoField(primary_key=True)),
    migrations.AddField("Customer", "name", models.CharField(max_length=20, default="none", db_index=True)),
    migrations.AlterField("Customer", "name", models.TextField(null=True)),
    migrations.RenameField("Order", "placed", "placed_at"),
    migrations.AddIndex("Customer", models.Index(Lower("email"), name="by_lower_email")),
    migrations.AddConstraint("Order", models.CheckConstraint(check=Q(total__gte=0), name="not_negative")),
    migrations.AddConstraint("Order", models.UniqueConstraint(
        fields=["position"], name="one_position", deferrable=models.Deferrable.DEFERRED)),
    migrations.AlterUniqueTogether("Order", {("customer", "placed_at")}),
    migrations.AlterUniqueTogether("Order", set()),
    migrations.RenameModel("Order", "Purchase"),
)
Customer, Purchase = (state.apps.get_model("shop", name) for name in ("Customer", "Purchase"))

with transaction.atomic():
    first, second = Purchase.objects.select_for_update(of=("self",)).order_by("position")[:2]
    first.position, second.position = second.position, first.position
    first.save()
    second.save()
print_error_class(lambda: Purchase.objects.filter(position=0).update(position=1))
print_error_class(lambda: Purchase.objects.update(total=F("total") - 1))
print_error_class(lambda: Customer.objects.create(email="User1@example.com"))
print(Customer.objects.update_or_create(email="new@example.com", defaults={"name": "new"})[1])
Customer.objects.bulk_create([Customer(email="new@example.com")], ignore_conflicts=True)

purchases = Purchase.objects.filter(customer=OuterRef("pk")).order_by("-placed_at")
for query in (
    Customer.objects.filter(profile__level__gte=1, profile__roles__contains=["a"]).values("email", "profile__roles__0"),
    Customer.objects.filter(Q(tags__overlap=["t1"]) | Q(email__iexact="user2@EXAMPLE.com")).values("tags"),
    Customer.objects.filter(Q(address="10.0.1.1") | Q(address__startswith="2001:db8")).values("address"),
    Customer.objects.filter(email__iregex=r"^user[0-1]", profile__has_key="level").values("token"),
    Customer.objects.filter(Exists(purchases)).annotate(last=Subquery(purchases.values("total")[:1])).values("last"),
    Customer.objects.annotate(count=Count("purchase", filter=Q(purchase__total__gt=1))).values("count"),
    Purchase.objects.annotate(rank=Window(Rank(), [F("customer")], F("total").desc())).values("position", "rank"),
    Purchase.objects.filter(placed_at__week_day=5, placed_at__lt=F("placed_at") + F("delay")).values("delay"),
):
    print(list(query.order_by("id")))
print(list(Purchase.objects.annotate(month=TruncMonth("placed_at")).values("month")
           .annotate(Sum("total"), positions=ArrayAgg("position", ordering="position")).order_by("month")))
print(Customer.objects.aggregate(emails=StringAgg("email", ",", ordering="id")))
print([customer.email for customer in Customer.objects.order_by("address", "id").iterator(chunk_size=2)])
print(Customer.objects.filter(id=1).delete())

output = io.StringIO()
call_command("inspectdb", "shop_customer", "shop_purchase", stdout=output)
print(output.getvalue())
apply_migration(state, migrations.DeleteModel("Purchase"), migrations.DeleteModel("Customer"))
call_command("flush", interactive=False, verbosity=0)
call_command("migrate", "auth", "zero", verbosity=0)
print(connection.introspection.table_names())
