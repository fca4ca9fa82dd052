"""Lets Django's test runner create, clone and drop its databases."""

import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "shop"}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"],
    USE_TZ=True,
)
django.setup()

from django.contrib.auth.models import Group, Permission
from django.db import connection
from django.test import TestCase, TransactionTestCase
from django.test.runner import DiscoverRunner


class RolledBackTest(TestCase):
    def test_sees_migrated_rows(self):
        self.assertEqual(Permission.objects.count(), 16)
        self.assertRegex(connection.settings_dict["NAME"], "test_shop_[12]")


class FlushedTest(TransactionTestCase):
    def test_commits(self):
        Group.objects.create(name="drivers")
        self.assertEqual(Group.objects.count(), 1)


if __name__ == "__main__":
    print("failures:", DiscoverRunner(parallel=2, verbosity=0, interactive=False).run_tests(["__main__"]))
