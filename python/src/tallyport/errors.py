"""The errors of verification."""


class TallyportError(Exception):
    """The base class of this package's errors."""


class VerificationError(TallyportError):
    """A manifest, certificate or evidence file is invalid, or a certificate is for another job."""


def require(condition: bool, message: str) -> None:
    """Raise VerificationError with message unless condition holds."""
    if not condition:
        raise VerificationError(message)
