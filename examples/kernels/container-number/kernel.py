"""Reads an ISO 6346 container number from a PNG or JPEG image with Tesseract."""

import json
import re
import string
import subprocess
import sys

IMAGE_SIGNATURES = (b"\x89PNG\r\n\x1a\n", b"\xff\xd8\xff")
# Letters count from 10, and skip the multiples of 11.
CHARACTER_VALUES = dict(zip(string.digits + string.ascii_uppercase, (value for value in range(39) if value == 0 or value % 11)))


def has_valid_check_digit(number):
    weighted_sum = sum(CHARACTER_VALUES[character] << index for index, character in enumerate(number[:10]))
    return weighted_sum % 11 % 10 == int(number[10])


def read_number(image):
    # Tesseract would interpret other content as a list of file names.
    if not image.startswith(IMAGE_SIGNATURES):
        return {"error": "input is not a PNG or JPEG image"}
    result = subprocess.run(["tesseract", "stdin", "stdout", "--psm", "6"], input=image, capture_output=True)
    if result.returncode == 1 and b"pixReadMem" in result.stderr:
        return {"error": "image is corrupt"}
    # Any other failure may be this machine's, so it must be a crash and not an output.
    sys.stderr.buffer.write(result.stderr)
    result.check_returncode()
    # The output omits confidences, whose floating-point digits depend on the CPU.
    match = re.search(r"[A-Z]{3}[UJZ][0-9]{7}", re.sub(r"[^A-Za-z0-9]", "", result.stdout.decode()))
    if not match:
        return {"status": "unreadable"}
    return {"status": "read", "text": match[0], "check_digit": "valid" if has_valid_check_digit(match[0]) else "invalid"}


stdin = sys.stdin.buffer
print("tallyport-kernel 1", flush=True)
while header := stdin.readline():
    request_id, parameter_bytes, input_bytes = header.decode().split()
    stdin.read(int(parameter_bytes))
    print(request_id, json.dumps(read_number(stdin.read(int(input_bytes)))), flush=True)
