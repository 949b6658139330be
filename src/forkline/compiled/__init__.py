"""Support for Numba kernels: their decorators, disk cache and intrinsics."""
