"""The HTTP API: connections, access control, routes, metrics and the web page.

`http` accepts connections and parses requests. `application` checks access and finds the route in
`routes`, whose functions are in `handlers`. An ordinary submission skips most of that: compiled
code serves it on the *fast path* (`http.fast_path`), and leaves any other request to the *general
path* in Python.
"""
