"""Django's tutorial: a project, its migrations, and its admin. Arguments: a URL."""
import sys, tempfile, pathlib, urllib.parse

import django
from django.conf import settings
from django.core.management import call_command

url = urllib.parse.urlparse(sys.argv[1])
folder = tempfile.TemporaryDirectory()
polls = pathlib.Path(folder.name, "polls")
polls.mkdir()
(polls / "__init__.py").touch()
(polls / "models.py").write_text("""
from django.db import models
class Question(models.Model):
    text = models.CharField(max_length=200, unique=True)
    asked = models.DateTimeField(auto_now_add=True)
    host = models.GenericIPAddressField(null=True, blank=True)
class Choice(models.Model):
    question = models.ForeignKey(Question, on_delete=models.CASCADE)
    votes = models.PositiveIntegerField(default=0)
""")
(polls / "urls.py").write_text("""
from django.contrib import admin
from django.urls import path
from .models import Question
admin.site.register(Question, search_fields=["text"], date_hierarchy="asked")
urlpatterns = [path("admin/", admin.site.urls)]
""")
sys.path.append(folder.name)
contrib = "django.contrib."
settings.configure(
    SECRET_KEY="test", ROOT_URLCONF="polls.urls", ALLOWED_HOSTS=["*"], USE_TZ=True, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username, "HOST": url.hostname, "PORT": url.port}},
    INSTALLED_APPS=[contrib + app for app in ("admin", "auth", "contenttypes", "sessions", "messages")] + ["polls"],
    MIDDLEWARE=[contrib + name for name in (
        "sessions.middleware.SessionMiddleware", "auth.middleware.AuthenticationMiddleware", "messages.middleware.MessageMiddleware")],
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True,
                "OPTIONS": {"context_processors": [contrib + "auth.context_processors.auth"]}}],
)
django.setup()
call_command("makemigrations", "polls", verbosity=0)
call_command("migrate", verbosity=0)

from django.contrib.auth.models import User
from django.db.models import F, Sum
from django.test import Client
from polls.models import Choice, Question

browser = Client()
browser.force_login(User.objects.create_superuser("admin"))
print(browser.post("/admin/polls/question/add/", {"text": "Why?", "host": "10.0.0.1"}).status_code)
print(browser.get("/admin/polls/question/?q=why").status_code)
Choice.objects.bulk_create([Choice(question_id=1), Choice(question_id=1)])
Choice.objects.update(votes=F("votes") + 1)
print(list(Question.objects.annotate(votes=Sum("choice__votes")).values("id", "host", "votes").iterator()))
print(browser.post("/admin/polls/question/1/delete/", {"post": "yes"}).status_code, Choice.objects.count())
call_command("inspectdb", "polls_choice")
call_command("flush", interactive=False, verbosity=0)
call_command("migrate", "polls", "zero", verbosity=0)
