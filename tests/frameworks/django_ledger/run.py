"""Generates and applies the migrations of a ledger and of Django's own applications, and uses the ledger."""

import io
import os
from decimal import Decimal

import django
from django.apps import apps
from django.core.management import call_command
from django.db import IntegrityError, transaction
from django.db.models import F, Sum

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()
call_command("makemigrations", "ledger", verbosity=0)
for arguments in [], ["ledger", "zero"], [], []:
    call_command("migrate", *arguments, verbosity=0)
User, Account, Entry = map(apps.get_model, ["auth.User", "ledger.Account", "ledger.Entry"])

owner = User.objects.create_user("owner")
cash, rent = Account.objects.bulk_create(Account(owner=owner, name=name) for name in ("cash", "rent"))
for account, amount in (cash, Decimal("-12.50")), (rent, Decimal("12.50")), (rent, Decimal("0.10")):
    with transaction.atomic():
        Account.objects.select_for_update().get(pk=account.pk)
        Entry.objects.create(account=account, amount=amount, details={"kind": "rent"}, client_address="::1")
        Account.objects.filter(pk=account.pk).update(balance=F("balance") + amount)
try:
    Account.objects.create(owner=owner, name="cash")
except IntegrityError:
    print("duplicate refused")
print(list(Account.objects.filter(entry__details__kind="rent").annotate(total=Sum("entry__amount"))
           .order_by("name").values_list("name", "balance", "total")))
models = io.StringIO()
call_command("inspectdb", "ledger_account", "ledger_entry", stdout=models)
print(models.getvalue())
