"""Fetches all that the tests take from Debian, so that none of them waits for a mirror."""

from concurrent.futures import ThreadPoolExecutor

from debian_site import pristine_root
from guest_image import BACKPORTS, kernel
from unpacked_packages import unpacked


def fetch_packages() -> None:
    kernel()
    kernel(BACKPORTS)
    unpacked("prometheus")


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        for fetch in [pool.submit(fetch_packages), pool.submit(pristine_root)]:
            fetch.result()
