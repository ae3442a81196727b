"""Checks the relative links and anchors of every Markdown file under a directory.

Usage: python3 -m checks.links DIRECTORY

Run on the unpacked archive, it proves that the shipped pages link only to shipped files.
"""

import argparse
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

CODE_FENCE = re.compile(r"\s*```")
CODE_SPAN = re.compile(r"`[^`]*`")
HEADING = re.compile(r"#{1,6} +(.+)")
INLINE_LINK_TARGET = re.compile(r"\]\(([^)\s]+)")


def read_prose_lines(page: Path) -> Iterator[tuple[int, str]]:
    """Yields the number and text of each line outside fenced code blocks."""
    is_in_code_block = False
    for line_number, line in enumerate(page.read_text(encoding="utf-8").splitlines(), start=1):
        if CODE_FENCE.match(line):
            is_in_code_block = not is_in_code_block
        elif not is_in_code_block:
            yield line_number, line


def read_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the page's headings."""
    slug_counts = Counter(
        re.sub(r"[^\w -]", "", heading[1].strip().lower()).replace(" ", "-")
        for _, line in read_prose_lines(page)
        if (heading := HEADING.match(line))
    )
    return {f"{slug}-{index}" if index else slug for slug, count in slug_counts.items() for index in range(count)}


def read_relative_links(page: Path) -> Iterator[tuple[int, str]]:
    """Yields the line number and target of each inline link or image without a URL scheme."""
    for line_number, line in read_prose_lines(page):
        for target in INLINE_LINK_TARGET.findall(CODE_SPAN.sub("", line)):
            if not urlsplit(target).scheme:
                yield line_number, target


def find_link_error(root_directory: Path, page: Path, target: str) -> str | None:
    """Returns why the page's link to target is broken, or None if it is valid."""
    url = urlsplit(target)
    target_path = (page.parent / unquote(url.path)).resolve() if url.path else page
    if not target_path.is_relative_to(root_directory):
        return f"is outside {root_directory}"
    if not target_path.exists():
        return "does not exist"
    if url.fragment and (target_path.suffix != ".md" or unquote(url.fragment) not in read_anchors(target_path)):
        return "matches no heading"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description="Checks the relative links and anchors of Markdown files.")
    parser.add_argument("directory", type=Path, help="searched recursively; no link may leave it")
    root_directory: Path = parser.parse_args().directory.resolve()
    link_count = error_count = 0
    for page in sorted(root_directory.rglob("*.md")):
        for line_number, target in read_relative_links(page):
            link_count += 1
            if error := find_link_error(root_directory, page, target):
                error_count += 1
                print(f"{page.relative_to(root_directory)}:{line_number}: {target} {error}", file=sys.stderr)
    if link_count == 0:
        parser.error(f"no Markdown file under {root_directory} has a relative link")
    print(f"{error_count} of {link_count} relative links are broken.")
    return 1 if error_count else 0


if __name__ == "__main__":
    sys.exit(main())
