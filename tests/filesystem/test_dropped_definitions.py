"""The hook removes only the record that it has judged, however long its next call is held up."""

from test_hostile_tenants import load_hook

XML = b"<domain><uuid>1</uuid></domain>"


def test_a_note_that_is_replaced_just_before_its_removal_stays(tmp_path, monkeypatch):
    definitions, note = load_hook(monkeypatch, "definitions"), tmp_path / "vm.moved"
    definitions.write(note, XML)
    definitions.drop_while([str(note)], "1", lambda: bool(definitions.write(note, XML)))
    assert list(tmp_path.iterdir()) == [note]
    definitions.drop_while([str(note)], "1", lambda: True)
    assert not list(tmp_path.iterdir())
