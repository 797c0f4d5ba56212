"""Lets the site use the repository's Markdown files as they are, so that their links work on a forge too.

The site mirrors the repository's paths. It has every Markdown file, and whatever other files those link to.
"""

import posixpath
import re
import subprocess
from pathlib import Path

from mkdocs.structure.files import File, Files

ROOT = Path(__file__).resolve().parent.parent
RELATIVE_LINK = re.compile(r"(?<=\]\()(?![a-z]+:)[^)#\s]+")
LINK = re.compile(r"\[([^\]]*)\]\((?![a-z]+:)([^)#\s]+)\)")
LIST_ITEM = re.compile(r"(- |\d+\. )")


def target(page, link):
    """The path in the repository that a link on this page leads to."""
    return posixpath.normpath(posixpath.join(posixpath.dirname(page), link))


def on_files(files, config):
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.md"]
    pages = subprocess.check_output(listing, cwd=ROOT, text=True).splitlines()
    pages = [page for page in pages if (ROOT / page).exists()]
    linked = {target(page, link) for page in pages for link in RELATIVE_LINK.findall((ROOT / page).read_text())}
    paths = sorted({*pages, *(path for path in linked if (ROOT / path).is_file())})
    theme = [file for file in files if file.src_dir != config.docs_dir]
    return Files(theme + [File(path, str(ROOT), config.site_dir, config.use_directory_urls) for path in paths])


def on_page_markdown(markdown, page, **_):
    def folder_link(match):
        """A site can't show a folder. Link to its README, or else keep only the link's text."""
        text, link = match.groups()
        folder = ROOT / target(page.file.src_uri, link)
        if not folder.is_dir():
            return match[0]
        return f"[{text}]({link.rstrip('/')}/README.md)" if (folder / "README.md").exists() else text

    # Unlike GitHub, MkDocs sees a list only after an empty line.
    lines = []
    in_list = in_code = False
    for line in LINK.sub(folder_link, markdown).splitlines():
        in_code ^= line.startswith("```")
        if LIST_ITEM.match(line) and not in_code and not in_list:
            lines.append("")
        in_list = bool(LIST_ITEM.match(line)) or (in_list and line.startswith(" "))
        lines.append(line)
    return "\n".join(lines)
