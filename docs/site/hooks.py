"""Gives MkDocs the Markdown where it lies, so that the same links work on the site and in a clone.

It also makes a page for each program's help, each public Python module, and each linked source file.
"""

import json
import posixpath
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files, InclusionLevel
from mkdocs.structure.pages import Page

REPOSITORY = Path(__file__).parents[2]
DOCUMENTS = ["*.md", "docs/**/*.md", "journal/**/*.md", "examples/*/README.md", "lab/promises/*.md"]
IMAGES = (".png", ".svg")
LINK = re.compile(r"(?<=\]\()[\w./-]+(?=[)#])")
FENCE_OR_ITEM = re.compile(r"^```(?s:.*?)^```|^(?P<marker>- |\d+\. ).*\n(?:\n*  .*\n)*", re.MULTILINE)
PROGRAMS = ["sealedsum", "sealedsumd", "sealedsum-holder", "sealedsum-migrate", "sealedsum-lab"]


def on_files(files: Files, config: MkDocsConfig) -> Files:
    linked = set()
    for pattern in DOCUMENTS:
        for path in REPOSITORY.glob(pattern):
            name = path.relative_to(REPOSITORY).as_posix()
            page = File.generated(config, name, abs_src_path=str(path))
            if name.startswith("journal/") and name != "journal/README.md" and is_listed(path):
                page.inclusion = InclusionLevel.NOT_IN_NAV
            files.append(page)
            linked |= {resolve(name, link) for link in LINK.findall(path.read_text("utf-8"))}

    for name in sorted(linked):
        if name.endswith(IMAGES) and (REPOSITORY / name).exists():
            files.append(File.generated(config, name, abs_src_path=str(REPOSITORY / name)))
        elif is_source(name):
            content = "\n\n".join(notebook(name)) if name.endswith(".ipynb") else listing(name)
            page = File.generated(config, source_page(name), content=content)
            page.inclusion = InclusionLevel.NOT_IN_NAV
            files.append(page)

    for program in PROGRAMS:
        files.append(File.generated(config, f"commands/{program}.md", content="\n".join(manual(program))))
    for path in (REPOSITORY / "python/src/sealedsum").glob("[a-z]*.py"):
        files.append(module_page(config, f"sealedsum.{path.stem}"))
    files.append(module_page(config, "sealedsum"))
    files.append(module_page(config, "sealedsum.trees"))
    return files


def is_listed(path: Path) -> bool:
    """The first page of each of the journal's folders is its navigation."""
    folder = path.parent.parent if path.name == "README.md" else path.parent
    return f"]({path.relative_to(folder).as_posix()})" in (folder / "README.md").read_text("utf-8")


def on_page_markdown(markdown: str, page: Page, **_: object) -> str:
    """Points the links to source files at their pages. A broken link is left for MkDocs to report."""
    here = page.file.src_uri

    def redirect(link: re.Match[str]) -> str:
        name = resolve(here, link[0])
        if not is_source(name):
            return link[0]
        return posixpath.relpath(source_page(name), posixpath.dirname(here) or ".")

    if here.startswith("source/"):
        return markdown
    if here.startswith(("journal/", "CHANGELOG")):
        page.meta["search"] = {"boost": 0.3}  # Somebody who searches wants the guide before its history.
    return FENCE_OR_ITEM.sub(indent_item, LINK.sub(redirect, markdown))


def indent_item(match: re.Match[str]) -> str:
    """Indents a list item by four spaces and puts a gap after a long one, which only MkDocs needs."""
    if not match["marker"]:
        return match[0]
    item = re.sub(rf"(?m)^ {{{len(match['marker'])}}}", "    ", match[0])
    return item + "\n" if "\n\n" in item else item


def resolve(document: str, link: str) -> str:
    return posixpath.normpath(posixpath.join(posixpath.dirname(document), link))


def is_source(name: str) -> bool:
    return (
        not name.startswith(("..", "/"))
        and not name.endswith((".md", *IMAGES))
        and (REPOSITORY / name).exists()
    )


def source_page(name: str) -> str:
    """A notebook's page stays beside the notebook, since it has relative links of its own."""
    return f"{name}.md" if name.endswith(".ipynb") else f"source/{name}.md"


def notebook(name: str) -> Iterator[str]:
    """Yields a notebook's cells as Markdown, with the text and the plots that were saved in it."""
    for cell in json.loads((REPOSITORY / name).read_text("utf-8"))["cells"]:
        source = "".join(cell["source"])
        yield source if cell["cell_type"] == "markdown" else f"```python\n{source}\n```"
        for result in cell.get("outputs", []):
            if plot := result.get("data", {}).get("image/png"):
                yield f"![A plot](data:image/png;base64,{plot.strip()})"
            elif "text" in result:
                yield f"```text\n{''.join(result['text']).rstrip()}\n```"


def listing(name: str) -> str:
    """Returns a page that shows a file, or the files in a folder."""
    lines = ["---", "search: {exclude: true}", "---", f"# {name}", ""]
    paths = [REPOSITORY / name] if (REPOSITORY / name).is_file() else sorted((REPOSITORY / name).rglob("*"))
    for path in paths:
        if not path.is_file() or path.suffix in (*IMAGES, ".pyc", ".gz"):
            continue
        if len(paths) > 1:
            lines += [f"## `{path.relative_to(REPOSITORY / name)}`", ""]
        lines += [f"`````{path.suffix[1:] or 'text'}", path.read_text("utf-8", "replace"), "`````", ""]
    return "\n".join(lines)


def module_page(config: MkDocsConfig, module: str) -> File:
    """Returns a page that mkdocstrings fills. It does not import the code, so it needs no PyTorch."""
    return File.generated(config, f"python/{module}.md", content=f"# {module}\n\n::: {module}\n")


def manual(program: str, *command: str) -> Iterator[str]:
    """Yields the help of a command, and then that of each subcommand."""
    yield f"{'#' * (len(command) + 1)} {' '.join([program, *command])}\n"
    yield f"```text\n{output(program, *command, '--help')}```\n"
    # What a shell would offer next. Subcommands come with a description, after a tab.
    for line in output(program, "__complete", *command, "").splitlines():
        name, described, _ = line.partition("\t")
        if described and not name.startswith("-") and name not in ("help", "completion"):
            yield from manual(program, *command, name)


def output(program: str, *args: str) -> str:
    return subprocess.run(
        [REPOSITORY / "bin" / program, *args], capture_output=True, text=True, check=True
    ).stdout
