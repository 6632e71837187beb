"""Face registry clients that record their requests and the responses."""
import contextlib
import http.client
import itertools
import json
import time

from record_format import SHARED_CREATORS, WRITE_TIMEOUT_SECONDS, create_reference_face, get_time

REQUEST_ERRORS = (OSError, http.client.HTTPException)


def send_controller_request(run, generator, method, path, token, body=None):
    """Repeat the request unchanged on random controllers until it has a definite response."""
    deadline = get_time() + WRITE_TIMEOUT_SECONDS
    attempts = []  # The controller, start time and end time of each failed one.
    while (start_time := get_time()) < deadline:
        controller = generator.choice(run.cluster.controllers)
        with contextlib.suppress(*REQUEST_ERRORS):
            response = controller.send_request(method, path, body, token=token,
                                               timeout=generator.choice([0.3, 6]))
            if response.status != 503:
                return {"status": response.status, "body": response.json(), "is_retried": bool(attempts),
                        "attempts": attempts, "last_attempt": (controller.name, start_time, get_time())}
        time.sleep(0.05)
        attempts.append((controller.name, round(start_time, 3), round(get_time(), 3)))
    return {"status": None, "body": {}, "is_retried": True, "attempts": attempts}


def send_face_request(run, generator, method, creator, query="", body=None):
    return send_controller_request(run, generator, method, f"/v1/faces/{creator}{query}",
                                   run.cluster.issue_token("face", creator), body)


def read_face(run, generator, creator, is_final=False):
    start_time = get_time()
    response = send_face_request(run, generator, "GET", creator)
    kind = "shared_read" if run.is_extended and creator in SHARED_CREATORS else "read"
    run.write_event(kind, creator=creator, start_time=start_time, is_final=is_final, **response)
    return response


def run_writer(run, generator, creators):
    """Each creator has one writer, so its writes and reads are totally ordered."""
    versions = dict.fromkeys(creators, "0")
    for request_index in itertools.count():
        if run.is_finished.wait(generator.uniform(0, 0.5)):
            return
        creator = generator.choice(creators)
        if generator.random() < 0.25:
            read_face(run, generator, creator)
            continue
        index = run.write_counts[creator] = run.write_counts.get(creator, 0) + 1
        is_deletion = generator.random() < 0.25
        run.write_event("write_start", creator=creator, index=index, is_deletion=is_deletion)
        response = send_face_request(
            run, generator, "DELETE" if is_deletion else "PUT", creator,
            f"?expected_version={versions[creator]}&request_id=request-{creator}-{request_index}",
            None if is_deletion else create_reference_face(creator, index))
        run.write_event("write_end", creator=creator, **response)
        versions[creator] = response["body"].get("version", versions[creator])


def send_abandoned_request(run, generator, method, creator, query, body):
    """One attempt on an established connection, so that it can wait in a controller that is then paused."""
    connection = http.client.HTTPSConnection(generator.choice(run.cluster.controllers).http_address,
                                             timeout=0.3, context=run.cluster.create_tls_context())
    headers = {"Authorization": f"Bearer {run.cluster.issue_token('face', creator)}"}
    with contextlib.suppress(*REQUEST_ERRORS), contextlib.closing(connection):
        connection.connect()
        time.sleep(generator.uniform(0, 0.5))
        connection.request(method, f"/v1/faces/{creator}{query}", body, headers)
        connection.sock.settimeout(generator.choice([0.001, 0.01, 0.3]))
        if (response := connection.getresponse()).status != 503:
            return {"status": response.status, "body": json.load(response), "is_retried": False}
    return None


def run_shared_writer(run, generator):
    """Competes with other writers, with the newest version that it has seen itself."""
    versions = dict.fromkeys(SHARED_CREATORS, "0")
    while not run.is_finished.wait(generator.uniform(0, 0.5)):
        creator = generator.choice(SHARED_CREATORS)
        if generator.random() < 0.4:
            response = read_face(run, generator, creator)
        else:
            index, is_deletion = next(run.shared_write_indexes), generator.random() < 0.25
            run.write_event("shared_write_start", creator=creator, index=index, is_deletion=is_deletion,
                            expected_version=int(versions[creator]))
            send_request = send_abandoned_request if generator.random() < 0.4 else send_face_request
            response = send_request(run, generator, "DELETE" if is_deletion else "PUT", creator,
                                    f"?expected_version={versions[creator]}&request_id=shared-{index}",
                                    None if is_deletion else create_reference_face(creator, index))
            if not response:
                continue
            run.write_event("shared_write_end", creator=creator, index=index, **response)
        versions[creator] = response["body"].get("version", versions[creator])
