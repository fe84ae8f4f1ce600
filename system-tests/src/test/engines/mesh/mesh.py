"""A cluster that uses every direction of link, beside the Python example, which the test copies to engine.py."""

import os
import runpy
import socket
import socketserver
import sys
import threading
import time
from urllib.request import urlopen

OWN_IP = os.environ["EFFECTCERT_IP"]


def list_addresses(port_name):
    addresses = os.environ[f"EFFECTCERT_SERVICE_MESH_{port_name}_ADDRESSES"].split(",")
    return [(ip, int(port)) for ip, port in (address.split(":") for address in addresses)]


def exchange_lines(address, request):
    while True:
        try:
            with socket.create_connection(address) as connection:
                connection.sendall(f"{request}\n".encode())
                if reply := connection.makefile().readline().strip():
                    return reply
        except OSError:
            pass
        time.sleep(0.1)


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        """Reply with both ends of the connection. If the request is a port, first call the client back on it."""
        port, client_ip = self.rfile.readline().decode().strip(), self.client_address[0]
        if port:
            urlopen(f"http://{client_ip}:{port}/v1/health").close()
        self.wfile.write(f"{client_ip} {OWN_IP}\n".encode())


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    request_queue_size = 128


def visit_members(port_name, request):
    for address in list_addresses(port_name):
        reply = exchange_lines(address, request)
        if reply != f"{OWN_IP} {address[0]}":
            print(f"{address} answered {reply}", flush=True)
            os._exit(1)
    print("reached every member", flush=True)


def run_member():
    """The client port opens only once every member has answered, so members that start in turn never become ready."""
    threading.Thread(target=Server(("0.0.0.0", 80), Handler).serve_forever).start()
    visit_members("PEER", "")
    Server((OWN_IP, 50051), Handler).serve_forever()


def run_host():
    threading.Thread(target=visit_members, args=("CLIENT", os.environ["EFFECTCERT_PORT"]), daemon=True).start()
    runpy.run_path("engine.py", run_name="__main__")


if sys.argv[1] == "member":
    run_member()
else:
    run_host()
