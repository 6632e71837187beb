"""Requests whose responses are checked against docs/openapi.yaml."""
import urllib.parse

import jsonschema
import yaml

from cluster import SOURCE_DIRECTORY

SPECIFICATION = yaml.safe_load((SOURCE_DIRECTORY / "docs/openapi.yaml").read_text())
RESOLVER = jsonschema.RefResolver.from_schema(SPECIFICATION)


def validate_response(method, path, response):
    """Assert that the specification lists the response's status, and that a JSON body has its schema."""
    description = SPECIFICATION["paths"][path][method.lower()]["responses"][str(response.status)]
    if "$ref" in description:
        description = RESOLVER.resolve(description["$ref"])[1]
    content_type = response.headers.get_content_type()
    schema = description["content"][content_type].get("schema")
    if content_type == "application/json":
        jsonschema.Draft202012Validator(schema, resolver=RESOLVER).validate(response.json())


def send_backend_request(node, method, path, body=None, query=None, token=None, **path_parameters):
    """Send the operation with a backend token, follow its redirects, and validate each response."""
    target = path.format(**path_parameters) + ("?" + urllib.parse.urlencode(query) if query else "")
    while True:
        response = node.send_request(method, target, body, token=token or node.cluster.issue_token("backend"),
                                     timeout=30)
        validate_response(method, path, response)
        if response.status != 307:
            return response
        target = response.headers["Location"]
