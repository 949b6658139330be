"""HTTP/1.1 over TCP and TLS. It knows no route: an `HttpApplication` decides on requests."""
