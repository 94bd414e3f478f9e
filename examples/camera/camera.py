import os
from pathlib import Path

from tallyport import Gateway, Job, load_manifest

gateway = Gateway(os.environ["GATEWAY_URL"], os.environ["TOKEN"], load_manifest("port/consortium.toml"), ca_file="gw/tls-certificate.pem")
certificate = gateway.submit(Job(Path("samples/plate.png").read_bytes(), "plate-read", reference="MSKU1234565"))
Path("plate.json").write_bytes(certificate.content)
print(certificate.output)
