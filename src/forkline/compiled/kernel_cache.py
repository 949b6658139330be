"""Numba's disk cache, made safe across upgrades and usable in a read-only installation.

Numba invalidates a cached kernel only when the file that defines it changes. After an upgrade that
changes a constant or an inlined function in another file, it would load the old machine code.
"""

import contextlib
import functools
import hashlib
import os
import pickle
import platform
import re
import stat
import tempfile
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeAlias, TypeVar, cast

import numba
from llvmlite import binding
from numba.core import caching

F = TypeVar("F", bound=Callable[..., Any])
# Gets the name of a kernel that the cache lacks, and a function that loads it. Returns it, or None.
MissHandler: TypeAlias = Callable[[str, Callable[[], Any]], Any]

# The processors for which `forkline compile --portable` compiles, fastest first, with the features
# that each adds to the next.
PORTABLE_CPUS = {"generic": ""}
if platform.machine() == "x86_64":
    PORTABLE_CPUS = {
        "x86-64-v4": "avx512f avx512bw avx512cd avx512dq avx512vl",
        "x86-64-v3": "avx avx2 bmi bmi2 f16c fma lzcnt movbe xsave",
        "x86-64-v2": "cx16 popcnt sahf sse3 sse4.1 sse4.2 ssse3",
    }
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(r"^from forkline\.?([\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_CHECKSUM_SIZE = hashlib.sha256().digest_size
_CACHE_FILE_ERRORS = (OSError, EOFError, ValueError, pickle.UnpicklingError)
_caching: Any = caching  # has no type annotations


class _VerifiedCacheFile(_caching.IndexDataCacheFile):  # type: ignore[misc]
    """Stores each kernel with its key and a checksum: damaged machine code still unpickles."""

    def save(self, key: Any, data: Any) -> None:
        payload = self._dump((key, data))
        super().save(key, hashlib.sha256(payload).digest() + payload)

    def load(self, key: Any) -> Any:
        if (content := super().load(key)) is None:
            return None
        checksum, payload = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
        if hashlib.sha256(payload).digest() != checksum:
            return None
        # Numba saves the index first, so after a failed save it can name another signature's file.
        stored_key, data = pickle.loads(payload)
        return data if stored_key == key else None


class _BestEffortCache(_caching.FunctionCache):  # type: ignore[misc]
    """Numba does not fsync its cache, so a power loss can truncate a file or zero its blocks."""

    def __init__(self, function: Callable[..., Any], handle_miss: MissHandler | None) -> None:
        super().__init__(function)
        self._cache_file.__class__, self._handle_miss = _VerifiedCacheFile, handle_miss

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        load_kernel = functools.partial(self._load_own, sig, target_context)
        kernel = load_kernel() or self._load_portable(sig, target_context)
        if kernel is None and self._handle_miss:
            name = f"{self._py_func.__module__}:{self._py_func.__name__}"
            return self._handle_miss(name, load_kernel)
        return kernel

    def _load_portable(self, sig: Any, target_context: Any) -> Any:
        """Load from the package's directory, which need not be writable."""
        directory = Path(self._py_func.__code__.co_filename).with_name("__pycache__")
        stamp = self._impl.locator.get_source_stamp()
        cache_file = _VerifiedCacheFile(str(directory), self._impl.filename_base, stamp)
        _, (triple, *_), code_hashes = self._index_key(sig, target_context.codegen())
        for cpu_name in _list_supported_cpus():
            with contextlib.suppress(Exception):  # unpickling a damaged index can raise any type
                if data := cache_file.load((sig, (triple, cpu_name, ""), code_hashes)):
                    return self._impl.rebuild(target_context, data)
        return None

    def _load_own(self, sig: Any, target_context: Any) -> Any:
        try:
            return super().load_overload(sig, target_context)
        except Exception:  # unpickling a damaged index can raise any type
            with contextlib.suppress(OSError):
                self.flush()  # overwrites the index, which `save_overload` reads
            return None

    def save_overload(self, sig: Any, data: Any) -> None:
        with contextlib.suppress(*_CACHE_FILE_ERRORS):  # a node must start on a full disk
            super().save_overload(sig, data)


class _ReadOnlyLocator(_caching.InTreeCacheLocator):  # type: ignore[misc]
    def ensure_cache_path(self) -> None:
        """Numba would refuse the package's directory unless it is writable."""


class _ReadOnlyCache(_BestEffortCache):
    """Loads what the package's directory has, for a process that can write nowhere."""

    _impl_class = type(
        "_ReadOnlyImpl",
        (_caching.CompileResultCacheImpl,),
        {"_locator_classes": [_ReadOnlyLocator]},
    )

    def save_overload(self, sig: Any, data: Any) -> None:
        warnings.warn(
            "every process compiles Forkline's kernels again, because no cache directory is both "
            "writable and private; set NUMBA_CACHE_DIR to one",
            RuntimeWarning,
            stacklevel=1,
        )


def compile_cached(function: F, handle_miss: MissHandler | None = None, **options: Any) -> F:
    """Return `numba.njit(**options)(function)`, cached by all the source that it can depend on."""
    # The qualified name is part of the cache file's name.
    function.__qualname__ += "_" + _hash_sources(Path(function.__code__.co_filename))
    kernel: Any = numba.njit(**options)(function)
    with contextlib.suppress(RuntimeError):  # raised if none of Numba's directories is writable
        kernel._cache = _BestEffortCache(
            function, handle_miss
        )  # `cache=True` sets a `FunctionCache`
        return cast(F, kernel)
    if directory := _create_fallback_directory():
        # Numba reads this setting only while it creates a cache.
        configured = vars(numba.config)["CACHE_DIR"]
        vars(numba.config)["CACHE_DIR"] = directory
        try:
            kernel._cache = _BestEffortCache(function, handle_miss)
        finally:
            vars(numba.config)["CACHE_DIR"] = configured
    else:
        kernel._cache = _ReadOnlyCache(function, None)
    return cast(F, kernel)


@functools.cache
def _list_supported_cpus() -> list[str]:
    """Return those of `PORTABLE_CPUS` whose code runs here, unless the user has chosen the code."""
    if vars(numba.config)["CPU_NAME"] or vars(numba.config)["BOUNDSCHECK"]:
        return []
    features, names = binding.get_host_cpu_features(), []
    for name, required in reversed(PORTABLE_CPUS.items()):
        if not all(features.get(feature) for feature in required.split()):
            break
        names.append(name)
    return names[::-1]


@functools.cache
def _create_fallback_directory() -> str | None:
    """Return a temporary directory that only this user can write, if there is one."""
    with contextlib.suppress(OSError):
        directory = Path(tempfile.gettempdir(), f"forkline-kernels-{os.getuid()}")
        directory.mkdir(mode=0o700, exist_ok=True)
        # The cache holds machine code, and any user could have created this path.
        status = directory.lstat()
        if status.st_uid == os.getuid() and not status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            return str(directory)
    return None


@functools.cache
def _read_module(path: Path) -> tuple[bytes, list[Path]]:
    """Return the source at `path`, and the modules of this package that it imports."""
    source, candidates = path.read_text(encoding="utf-8"), []
    for module, names in _IMPORT_PATTERN.findall(source):
        base = _PACKAGE_DIRECTORY.joinpath(*module.split("."))
        if base.is_dir():
            candidates += [base / f"{name}.py" for name in ("__init__", *re.findall(r"\w+", names))]
        else:
            candidates.append(base.with_suffix(".py"))
    return source.encode(), [file for file in candidates if file.is_file()]


@functools.cache
def _hash_sources(path: Path) -> str:
    """Hash the file at `path` and every module of this package that it imports, transitively."""
    paths, seen_paths, digest = [path], {path}, hashlib.sha256()
    for current in paths:
        source, imported_paths = _read_module(current)
        digest.update(source)
        paths += [file for file in dict.fromkeys(imported_paths) if file not in seen_paths]
        seen_paths.update(imported_paths)
    return digest.hexdigest()[:16]
