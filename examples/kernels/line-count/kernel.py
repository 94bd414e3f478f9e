"""Counts the lines of the input."""

import json
import sys

stdin = sys.stdin.buffer
print("tallyport-kernel 1", flush=True)
while header := stdin.readline():
    request_id, parameter_bytes, input_bytes = header.decode().split()
    parameters = stdin.read(int(parameter_bytes))
    content = stdin.read(int(input_bytes))
    print(request_id, json.dumps({"lines": len(content.splitlines())}), flush=True)
