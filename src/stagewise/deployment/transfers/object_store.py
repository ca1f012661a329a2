"""Directories in an object store, through `fsspec`, which also finds the credentials."""

import contextlib
import posixpath
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import Any

from stagewise.deployment.errors import DeploymentError
from stagewise.files import check_local_path, create_directory

SCHEMES = ("s3", "s3a", "gs", "gcs", "az", "abfs", "abfss")
"""Other `fsspec` file systems are volatile, read-only, or show a file while it is being written."""


class ObjectDirectory:
    """The objects below one URL. Their names are relative POSIX paths."""

    def __init__(self, url: str, file_system: Any, path: str) -> None:
        self._url, self._file_system, self._path = url, file_system, path
        self.name = posixpath.basename(path)

    def __str__(self) -> str:
        return self._url

    def list_files(self) -> dict[str, int]:
        """Return the sizes by name, without the markers that consoles create for directories."""
        with self._convert_errors("list"):
            found = self._file_system.find(self._path, detail=True)
        sizes = {}
        for path, item in found.items():
            if item["type"] == "file" and not path.endswith("/"):
                name = PurePosixPath(path.removeprefix(f"{self._path}/"))
                if name.is_absolute() or ".." in name.parts or path == self._path:
                    raise DeploymentError(f"{self} cannot be a directory: it has the key {path!r}")
                sizes[str(name)] = item["size"]
        return sizes

    def list_siblings(self) -> list["ObjectDirectory"]:
        if not (parent := posixpath.dirname(self._path)):
            return []
        with self._convert_errors("list the parent of"):
            items = self._file_system.ls(parent, detail=True)
        paths = {item["name"].rstrip("/") for item in items if item["type"] == "directory"}
        prefix = self._url.removesuffix(self.name)
        return [
            ObjectDirectory(prefix + posixpath.basename(path), self._file_system, path)
            for path in sorted(paths - {self._path, parent})
        ]

    def get_modification_time(self, name: str) -> float:
        """Return a Unix time. An object in an archive class has one, although it is unreadable."""
        with self._convert_errors(f"get the time of {name} in"):
            return self._file_system.modified(f"{self._path}/{name}").timestamp()

    def download_file(self, name: str, destination: Path) -> bool:
        """Return False if there is no such object."""
        create_directory(destination.parent)
        with self._convert_errors(f"download {name} from"), contextlib.suppress(FileNotFoundError):
            self._file_system.get_file(f"{self._path}/{name}", str(destination))
            return True
        return False

    def upload_file(self, source: Path, name: str) -> None:
        with self._convert_errors(f"upload {name} to"):
            self._file_system.put_file(str(source), f"{self._path}/{name}")

    def create_empty_file(self, name: str) -> None:
        with self._convert_errors("write to"):
            self._file_system.pipe_file(f"{self._path}/{name}", b"")

    def delete_file(self, name: str) -> None:
        with self._convert_errors(f"delete {name} from"), contextlib.suppress(FileNotFoundError):
            self._file_system.rm_file(f"{self._path}/{name}")

    @contextlib.contextmanager
    def _convert_errors(self, action: str) -> Iterator[None]:
        """Each store's client library has its own exception types."""
        try:
            yield
        except DeploymentError:
            raise
        except Exception as error:
            cause = str(error) or type(error).__name__
            raise DeploymentError(f"cannot {action} {self}: {cause}") from error


Location = Path | ObjectDirectory


def parse_location(text: str) -> Location:
    """Return the directory of a local path or a URL, or raise `ValueError`. It contacts nobody."""
    scheme, separator, rest = text.strip().partition("://")
    if not separator or "/" in scheme:
        return Path(check_local_path(text))
    if (scheme := scheme.lower()) not in SCHEMES:
        raise ValueError(
            f"it is a URL with the scheme {scheme!r}. Use a local path, or one of "
            + ", ".join(f"{item}://" for item in SCHEMES)
        )
    if "@" in rest and ":" in rest.partition("@")[0]:
        raise ValueError("the URL has a password. Pass credentials in the environment.")
    parts = rest.rstrip("/").split("/")
    if {"", ".", ".."}.intersection(parts) or any(item in rest for item in ("?", "::")):
        raise ValueError(f"{text!r} does not have the form {scheme}://BUCKET/PATH.")
    from fsspec import url_to_fs  # Only commands with a URL pay for the import.

    url = f"{scheme}://{'/'.join(parts)}"
    try:
        file_system, path = url_to_fs(url, skip_instance_cache=True, use_listings_cache=False)
    except ImportError as error:
        raise ValueError(f"{scheme}:// needs another package: {error}") from error
    return ObjectDirectory(url, file_system, path)
