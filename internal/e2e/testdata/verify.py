"""Usage: python verify.py MANIFEST CERTIFICATE... It prints the status of each certificate, and fails at an invalid one."""

import sys
from pathlib import Path

from tallyport import load_manifest, verify_certificate

manifest = load_manifest(sys.argv[1])
for path in sys.argv[2:]:
    print(verify_certificate(manifest, Path(path).read_bytes()).status)
