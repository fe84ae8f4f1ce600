"""The server owns the outbox. One open call runs a body on a stateless host, and a second delivers the effect."""

from collections.abc import Callable
from itertools import count
from threading import Event, local
from typing import Any

from effectcert import Dispatch, Effect, Step, Workflow, WorkflowStatus, serve_host

from ..push import RemoteStore, ServerStore, create_host_clients, serve_server
from ..store import StoreError
from ..worker import OutboxWorker, drain_on_sigterm, start_thread


class RemoteExecutor:
    """Sends each body to the next host, and its delivery to the same host unless a call fails."""

    def __init__(self) -> None:
        self.hosts = create_host_clients()
        self.call_counter = count()
        self.thread_state = local()

    def run_step_body(self, step: Step, logical_id: str) -> Effect:
        self.thread_state.host_index = next(self.call_counter)
        effect: Effect = self.call_host("run_step_body", step, logical_id)
        return effect

    def deliver_effect(self, effect: Effect) -> None:
        self.call_host("deliver_effect", effect)

    def call_host(self, name: str, *arguments: object) -> Any:
        host_index = getattr(self.thread_state, "host_index", 0)
        try:
            return self.hosts[host_index % len(self.hosts)].call_method(None, name, *arguments)
        except StoreError:
            self.thread_state.host_index = host_index + 1
            raise


class StatelessHost:
    def __init__(self) -> None:
        self.store = RemoteStore()
        self.is_draining = Event()
        self.open_calls: set[object] = set()

    def start_workflow(self, workflow: Workflow) -> None:
        self.store.create_workflow(workflow)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        return self.store.get_status(workflow_id)

    def execute_dispatch(self, dispatch: Dispatch) -> None:
        self.store.submit_dispatch(dispatch)

    def track_calls(self, method: Callable[..., object]) -> Callable[..., object]:
        def call_method(*arguments: object) -> object:
            if self.is_draining.is_set():
                raise ConnectionRefusedError("the host is draining")
            self.open_calls.add(call := object())
            try:
                return method(*arguments)
            finally:
                self.open_calls.remove(call)

        return call_method


def run_server(store_type: type[ServerStore] = ServerStore) -> None:
    store = store_type()
    start_thread(store.serve_hosts)
    OutboxWorker(store, RemoteExecutor()).run_until_drained()


def run_host() -> None:
    host = StatelessHost()
    method_names = ["run_step_body", "deliver_effect"]
    start_thread(serve_server, {name: host.track_calls(getattr(host.store.gateway, name)) for name in method_names})
    start_thread(serve_host, host)
    drain_on_sigterm(host.is_draining, lambda: bool(host.open_calls))
