#!/usr/bin/env python3
"""A cluster changes to its operator's own authority, as docs/security.md says. The nodes' keys are EC, and the authority's is Ed25519.
Each node accepts its files, and then refuses the other's certificate, so the cluster stops. In the control the authority's key is EC."""

import os
import subprocess
import time

from common import CONTROL, WORK, Cluster, bug, fine, log_of, until

EC = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]


def openssl(*arguments):
    subprocess.run(["openssl", *arguments], cwd=WORK, check=True, capture_output=True)


cluster = Cluster("catalog", 26870, voters=2, secured=True)
openssl("genpkey", *(EC if CONTROL else ["-algorithm", "ED25519"]), "-out", "own.key")
openssl("req", "-x509", "-new", "-key", "own.key", "-subj", "/CN=own", "-addext", "keyUsage=keyCertSign", "-out", "own.pem")
own = open(WORK + "/own.pem").read()
cluster.tls.load_verify_locations(cadata=own)
with open(cluster.authority, "a") as both:
    both.write(own)
time.sleep(3)
for node in ("n0", "n1"):
    with open(WORK + "/uses", "w") as uses:
        uses.write(f"extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=IP:127.0.0.1,URI:fedcat://{cluster.id}/{node}\n")
    openssl("genpkey", *EC, "-out", "new.key")
    openssl("req", "-new", "-key", "new.key", "-subj", "/CN=" + node, "-out", "request")
    openssl("x509", "-req", "-in", "request", "-CA", "own.pem", "-CAkey", "own.key", "-extfile", "uses", "-out", "new.pem")
    for kind in ("key", "pem"):
        os.replace(f"{WORK}/new.{kind}", f"{cluster.keys}/node-{node}.{kind}")
time.sleep(3)
assert cluster.patiently("GET", "/v1/clock")[0] == 200, "the connections that were open should go on"
with open(cluster.authority, "w") as only:
    only.write(own)
time.sleep(4)
if until(lambda: cluster.call("GET", "/v1/clock")[0] == 200, 20):
    fine("the cluster serves")
assert "BAD_CERTIFICATE" in log_of("catalog-n0") + log_of("catalog-n1"), "it stopped for another reason"
bug(f"the nodes refuse each other's certificates, and a client gets {cluster.call('GET', '/v1/clock')[0]}")
