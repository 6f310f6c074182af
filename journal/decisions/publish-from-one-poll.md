# Share the clients, and publish from one poll

Date: 2027-01-10. Area: stores. Status: decided.
