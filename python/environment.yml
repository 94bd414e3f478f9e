# What `make test` and `make lint` need for Python. The interpreter is the oldest that the package supports.
channels: [conda-forge]
dependencies: [python=3.11, cryptography, urllib3, pip, setuptools, pytest, mypy=2.3, ruff=0.16]
