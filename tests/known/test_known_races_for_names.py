"""Open bugs of names that hosts race for."""

from known_issues import expect, known_issue

CREATE_AND_UNLINK = """
answer = 0
end = time.monotonic() + 5
while time.monotonic() < end:
    try:
        os.close(os.open('lock', os.O_RDWR | os.O_CREAT))
    except OSError:
        answer += 1
    try:
        os.unlink('lock')
    except OSError:
        pass
"""


@known_issue("the kernel looks a name up and opens it in two requests, and tries again only once")
def test_an_open_that_may_create_outlasts_a_peers_unlinks(cast):
    users = [cast.program(host.mount) for host in cast.lab().hosts]
    for user in users:
        user.begin(CREATE_AND_UNLINK)
    failures = [user.answer() for user in users]
    expect(not any(failures), f"so many opens failed: {failures}")
