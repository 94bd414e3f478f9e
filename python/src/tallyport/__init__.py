"""Submits jobs through a Tallyport gateway, and verifies certificates and evidence offline."""

from .certificate import Certificate, verify_certificate
from .errors import TallyportError, VerificationError
from .evidence import Evidence, verify_evidence
from .gateway import Gateway, GatewayError
from .job import Job
from .manifest import Manifest, load_manifest, parse_manifest
from .request import NamedInput, Request

__all__ = [
    "Certificate",
    "Evidence",
    "Gateway",
    "GatewayError",
    "Job",
    "Manifest",
    "NamedInput",
    "Request",
    "TallyportError",
    "VerificationError",
    "load_manifest",
    "parse_manifest",
    "verify_certificate",
    "verify_evidence",
]
