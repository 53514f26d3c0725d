# Ordinary settings were refused, and an empty host was not

**Found by.** An independent trial of an operator's work.

**Fix.** `url` may be a TOML list, or have spaces at its commas. An empty `host`, as a template with a missing variable leaves, is refused. It used to mean the machine's name.

**Test.** `tests/operations/test_settings_files.py`.
