# A failure at peak traffic
