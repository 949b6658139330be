"""HTTP/1.1 over TCP and TLS. It knows no route: `http_context.HttpApplication` decides on requests."""
